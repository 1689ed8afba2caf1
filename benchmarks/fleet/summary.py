"""A run's figures as lines of text. Those that matter most come last."""

import json

from benchmarks.fleet import timeline
from benchmarks.fleet.report import MB, Figures


def summary(result: Figures, of_scenario: Figures) -> str:
    keyframe, rollouts, pause = result["keyframe"], result["rollouts"], result["serving_pause_s"]
    idle, copies = max(result["idle_link_bytes_per_s"].values()), result["relay_copies"]
    requests = result["link_requests"]
    missed = [name for name, limit in result["limits"].items() if not limit["met"]]
    lines = [
        f"shaping: {result['shaping']['method']}",
        *([] if result["profile"]["shape_control"] else ["control traffic passed NICs unshaped"]),
        *(["too few cores: processes shared them"] if result["cores"]["shared"] else []),
        f"keyframe {keyframe['size_bytes'] / MB:.1f} MB; deltas "
        f"{result['version_bytes']['median'] / MB:.2f} MB; "
        f"model {result['model_bytes'] / MB:.1f} MB",
        *(
            f"{role:8} memory {used['peak_memory_bytes'] / MB:6.0f} MB, disk "
            f"{used['peak_disk_bytes'] / MB:6.0f} MB, {used['cpu_s_per_version']:5.2f} s of CPU "
            "a version"
            for role, used in result["roles"].items()
        ),
        *_rows({"sent_keyframes": result["sent_keyframes"] or {}} | of_scenario | {"limits": {}}),
        f"rollouts {rollouts['total']}: {rollouts['refused_share']:.2%} refused, "
        f"{rollouts['failed']} failed, {rollouts['wrong']} wrong, "
        f"{rollouts['unfinished']} of {rollouts['long']} long ones unfinished",
        f"serving_pause_s swap {pause['swap']:.6f} "
        f"slowest short rollout {pause['slowest_short_rollout']:.3f}",
        "publish_blocking_s median {median:.2f} worst {worst:.2f}".format(
            **result["publish_blocking_s"]
        ),
        f"relay_copies at most {copies['served']['worst']:.2f} served, "
        f"{copies['on_nic']['worst']:.2f} on its NIC",
        f"link_requests {requests['per_version']['median']:.0f} a version in each region "
        f"(idle {requests['idle_per_s']:.1f} a second apart)",
        f"link_bytes_ratio {result['link_bytes_ratio']:.3f}, of which "
        f"{result['link_bytes_ratio_down']:.3f} towards the region (idle {idle:.0f} B/s apart)",
        *(
            f"stages ended, {which}: {timeline.describe(ends_s)}"
            for which, ends_s in result["timeline_s"].items()
        ),
        f"all_exact {str(result['all_exact']).lower()}",
        f"limits MISSED: {', '.join(missed)}" if missed else "limits met",
        "time_to_worker_s p50 {p50:.2f} p99 {p99:.2f}".format(**result["time_to_worker_s"]),
        "time_to_fleet_s median {median:.2f} worst {worst:.2f}".format(**result["time_to_fleet_s"]),
    ]
    return "\n".join(lines)


def _rows(tables: Figures) -> list[str]:
    """A line for each row of each table, with its numbers rounded."""
    rounded = json.loads(json.dumps(tables), parse_float=lambda text: round(float(text), 3))
    return [
        f"{name} {key}: {json.dumps(row)}".replace('"', "")
        for name, table in rounded.items()
        for key, row in (enumerate(table) if isinstance(table, list) else table.items())
    ]
