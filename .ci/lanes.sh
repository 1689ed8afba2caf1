# Runs CI's stages side by side, and times them. journal/ci.md has the measurements.
#
# Nodes that are starved of CPU fail sound tests, so each lane has cores of its own. A machine with
# too few for that runs the lanes one after another, each on all its cores.

records=$(mktemp -d)
: >"$records/times"

# stage NAME COMMAND...: the output is printed whole at the end, so that lanes don't mix theirs.
# A failure doesn't stop the lane, so that one run shows every failure.
stage() {
    local name=$1 began=$SECONDS verdict=passed
    shift
    echo "== $name: started at $began s"
    "$@" >"$records/$name.log" 2>&1 || verdict=FAILED
    local line
    printf -v line '%-20s %s in %4d s, from %4d s, on %2d cores' \
        "$name" "$verdict" $((SECONDS - began)) "$began" "$(nproc)"
    {
        flock 9
        cat "$records/$name.log"
        echo "== $line"
        echo "$line" >&9
    } 9>>"$records/times"
}

# wait_for PID: a lane can't `wait` for a stage in the background, which is no child of its own.
wait_for() {
    tail --pid "$1" --follow /dev/null
}

all_have_passed() {
    ! grep -q FAILED "$records/times"
}

report() {
    printf '\nAll stages, after %d s:\n' "$SECONDS"
    cat "$records/times"
    rm -r "$records"
}

# run_lanes FUNCTION:CORES...
run_lanes() {
    local cores lane needed=0 taken=0 running=()
    read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
    for lane; do needed=$((needed + ${lane#*:})); done
    for lane; do
        if ((${#cores[@]} < needed)); then
            "${lane%:*}"
            continue
        fi
        local share=$((${lane#*:} * ${#cores[@]} / needed))
        local own=${cores[*]:taken:share}
        taken=$((taken + share))
        {
            taskset --pid --cpu-list "${own// /,}" "$BASHPID" >/dev/null
            "${lane%:*}"
        } &
        running+=($!)
    done
    for lane in "${running[@]}"; do wait "$lane"; done
}
