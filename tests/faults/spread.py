"""A cluster in which no node has the whole model: `make faults ARGS=--spread`.

Its groups of stores share machines, its region has more relays than a range has owners, and its
replicas span hosts.
"""

from tests.faults.damage import Fleet, Place
from weightrelay.local.topology import plan_hosts

RELAYS, WORKERS = 4, 9
# The last group is spare: it is listed only while a fault has added it.
GROUPS = (
    {"store-1": "machine-1", "store-2": "machine-2", "store-3": "machine-3"},
    {"store-4": "machine-2", "store-5": "machine-3", "store-6": "machine-4"},
    {"store-7": "machine-1", "store-8": "machine-3", "store-9": "machine-4"},
)
PLACES = {
    name: Place(machine, number)
    for number, group in enumerate(GROUPS)
    for name, machine in group.items()
}
SPARE = list(GROUPS[-1])
# The first host comes first. Two replicas are cut alike, so that their hosts are peers. One more
# worker holds the whole model.
REPLICAS = {
    "stages-a": {"us-worker-1": "1/3", "us-worker-2": "2/3", "us-worker-3": "3/3"},
    "stages-b": {"us-worker-4": "1/3", "us-worker-5": "2/3", "us-worker-6": "3/3"},
    "experts": {"us-worker-7": r"^(?!.*\.mlp\.)", "us-worker-8": r"\.mlp\."},
}
_HOSTS = plan_hosts(1, WORKERS, RELAYS, stores=len(PLACES))
SPREAD = Fleet((host for host in _HOSTS if host.name not in SPARE), PLACES, REPLICAS.values())
