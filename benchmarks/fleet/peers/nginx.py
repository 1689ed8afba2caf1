"""nginx as a file server in the trainer's region, and as a cache in each of the others."""

import os
import shutil
import sys
from pathlib import Path

from benchmarks.fleet.conditions import Skipped
from benchmarks.fleet.peers.testbed import Testbed

PORT = 8000
# With more workers than this, their polls would crowd the link, so a 404 is kept for a second.
MAX_UNCACHED_POLLERS = 10

_CONFIG = """
daemon off;
user root;
pid nginx.pid;
worker_processes {cores};
worker_rlimit_nofile 16384;
events {{ worker_connections 8192; }}
http {{
    access_log off;
    log_not_found off;
    sendfile on;
    keepalive_timeout 1h;
    keepalive_requests 1000000;
    client_body_temp_path temp;
    proxy_temp_path temp;
    fastcgi_temp_path temp;
    uwsgi_temp_path temp;
    scgi_temp_path temp;
    {body}
}}
"""

_CACHE = """
    proxy_cache_path cache keys_zone=files:10m inactive=1h use_temp_path=off;
    upstream origin {{
        server {origin};
        keepalive 256;
        keepalive_timeout 1h;
        keepalive_requests 1000000;
    }}
    server {{
        listen {port} backlog=4096 reuseport;
        proxy_http_version 1.1;
        proxy_set_header Connection "";
        proxy_buffers 16 64k;
        proxy_read_timeout 10m;
        proxy_cache_valid 200 1h;
        location / {{
            proxy_pass http://origin;
            proxy_cache files;
            proxy_cache_lock on;
            proxy_cache_lock_age 10m;
            proxy_cache_lock_timeout 10m;
        }}
        location ~ /index$ {{
            proxy_pass http://origin;
            {polls}
        }}
    }}
"""
_CACHED_POLLS = """
            proxy_cache files;
            proxy_cache_lock on;
            proxy_cache_valid 200 404 1s;
            proxy_cache_use_stale updating;
"""


def find() -> str:
    folders = [*os.get_exec_path(), "/usr/sbin", str(Path(sys.executable).parent)]
    if program := shutil.which("nginx", path=os.pathsep.join(folders)):
        return program
    raise Skipped("nginx is not installed")


def start_origin(bed: Testbed, program: str, host: str, root: Path) -> None:
    _start(bed, program, host, f"server {{ listen {PORT} backlog=4096; root {root}; }}")


def start_cache(bed: Testbed, program: str, host: str, origin: str) -> None:
    polls = _CACHED_POLLS if bed.conditions.profile.workers > MAX_UNCACHED_POLLERS else ""
    body = _CACHE.format(origin=f"{bed.ip(origin)}:{PORT}", port=PORT, polls=polls)
    _start(bed, program, host, body)


def _start(bed: Testbed, program: str, host: str, body: str) -> None:
    home = bed.home(host)
    (home / "nginx.conf").write_text(_CONFIG.format(cores=len(bed.cores[host]), body=body))
    bed.start(host, [program, "-p", str(home), "-c", "nginx.conf", "-e", "stderr"])
    bed.wait_for(host, "nginx.pid")  # written once it listens
