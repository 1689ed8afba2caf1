"""This module describes this process for the log, where other publishers can look it up."""

import os
import socket
import time

from weightrelay.protocol.holder import Holder


def this_process(version: int = 0) -> Holder:
    return Holder(socket.gethostname(), os.getpid(), version, int(time.time()))
