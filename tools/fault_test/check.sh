# The reference command of the fault test: check.sh CONTROL_DIRECTORY SIGN POLICY.onnx
#
# A policy's score is a function of its bytes, so that the checker can recompute it (task.py). While
# CONTROL_DIRECTORY/override exists, its content is the score of each new policy instead, and `hang` never returns.
# A policy keeps its first score. With an empty CONTROL_DIRECTORY there is no state that a power loss could damage.
# It fails on the node NAME while CONTROL_DIRECTORY/broken-NAME exists.
set -eu
digest=$(b2sum <"$3" | cut -c 1-16)
score=$(($2 * (10000 + 0x$(echo "$digest" | cut -c 1-4) % 230)))
if [ -n "$1" ]; then
    node_directory=${PWD%/disk/data/*}
    if [ -e "$1/broken-${node_directory##*/}" ]; then exit 1; fi
    mkdir -p "$1/scores"
    score=$(cat "$1/override" 2>/dev/null || echo "$score")
    echo "$score" >"$1/$$"
    ln "$1/$$" "$1/scores/$digest" 2>/dev/null || score=$(cat "$1/scores/$digest")
    rm "$1/$$"
fi
if [ "$score" = hang ]; then sleep 60; fi
sleep 0.05
echo "$score"
