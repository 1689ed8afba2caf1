# Simplifying

The whole tree was read independently, following one version from `publish` to
the swap and then one part in full. Formats, routes, metrics' names, the API and the commands stayed as
they were, and no test's assertion was loosened. Lines are by `wc -l`.

## The publisher, the integrations and the codec

## Stores, and what the roles share

## Relays and workers

## The commands, the monitor and the rest of the tree
