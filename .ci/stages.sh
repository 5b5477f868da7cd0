# Stages for ./test. One that fails does not stop the others, and finish lists each with its seconds.

scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
pending=()

# stage NAME COMMAND... runs a command, and notes how it ended.
stage() {
	local name=$1 began=$SECONDS outcome=ok
	shift
	echo "== $name"
	"$@" || outcome=FAILED
	printf '%-6s %5d s, from %4d s: %s\n' $outcome $((SECONDS - began)) $began "$name" | tee -a "$scratch/stages"
}

# beside is stage in the background. Its output waits for join.
beside() {
	stage "$@" >"$scratch/${#pending[@]}.log" 2>&1 &
	pending+=($!)
}

join() {
	local i
	for i in "${!pending[@]}"; do
		wait "${pending[i]}"
		cat "$scratch/$i.log"
	done
	pending=()
}

finish() {
	join
	echo "== $SECONDS s in all"
	cat "$scratch/stages"
	if grep -q ^FAILED "$scratch/stages"; then exit 1; fi
	exit 0
}
