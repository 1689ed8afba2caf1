"""A cluster whose replicas span hosts: `make faults ARGS=--replicas`."""

from tests.faults.damage import Fleet
from weightrelay.local.topology import plan_hosts

WORKERS = 9
# The first host comes first. Two replicas are cut alike, so that their hosts are peers. One more
# worker holds the whole model.
REPLICAS = {
    "stages-a": {"us-worker-1": "1/3", "us-worker-2": "2/3", "us-worker-3": "3/3"},
    "stages-b": {"us-worker-4": "1/3", "us-worker-5": "2/3", "us-worker-6": "3/3"},
    "experts": {"us-worker-7": r"^(?!.*\.mlp\.)", "us-worker-8": r"\.mlp\."},
}
SPLIT = Fleet(plan_hosts(1, WORKERS), REPLICAS.values())
