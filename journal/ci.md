# CI in lanes
