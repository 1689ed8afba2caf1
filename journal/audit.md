# The audit
