"""What this process says of itself to the publishers before and after it."""

import os
import socket
import time

from weightrelay.protocol.holder import Holder


def this_process(version: int = 0) -> Holder:
    return Holder(socket.gethostname(), os.getpid(), version, int(time.time()))
