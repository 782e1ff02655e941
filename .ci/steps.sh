# shellcheck shell=bash
# The steps of .ci/run. Builds with different features have separate target directories, so that they run at once and
# none replaces the executable under a running test.

readonly LINTERS=target/linters
readonly BINARY=target/debug/tidemark

install_dependencies() {
    local packages=()
    ls /usr/lib/postgresql/*/bin/{initdb,pgbench} >/dev/null 2>&1 || packages+=(postgresql)
    [ -f /usr/share/java/postgresql.jar ] || packages+=(libpostgresql-jdbc-java)
    [ -x /usr/sbin/pgbouncer ] || packages+=(pgbouncer)
    command -v javac >/dev/null || packages+=(default-jdk-headless)
    command -v npm >/dev/null || packages+=(npm)
    command -v chromium >/dev/null || packages+=(chromium)
    command -v shellcheck >/dev/null || packages+=(shellcheck)
    command -v systemd-analyze >/dev/null || packages+=(systemd)
    if [ ${#packages[@]} -gt 0 ]; then
        apt-get update -q
        DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends "${packages[@]}"
    fi
    python3 -m venv "$LINTERS"
    "$LINTERS/bin/pip" install --quiet --disable-pip-version-check -r .ci/requirements.txt -r tests/clients/requirements.txt
    npm install --silent --prefix "$LINTERS" oxlint@1
}

lint_rust() {
    cargo fmt --all --check
    local options=(--workspace --all-targets --locked --target-dir target/clippy)
    cargo clippy "${options[@]}" -- -D warnings
    cargo clippy "${options[@]}" --features tidemark-simulation/simulation -- -D warnings
}

lint_scripts() {
    "$LINTERS/bin/ruff" check .
    "$LINTERS/bin/ruff" format --check .
    "$LINTERS/bin/mypy" --strict --cache-dir "$LINTERS/mypy" benchmarks docs examples
    python3 docs/generate.py --check
    "$LINTERS/node_modules/.bin/oxlint" --deny-warnings crates tests
    javac -Xlint:all,-path -Werror -d "$LINTERS/java" tests/clients/*.java
    shellcheck .ci/run .ci/steps.sh tests/clients/run benchmarks/*.sh
}

build_tests() {
    # Unlike `cargo test --no-run`, this also builds tidemark-checker.
    cargo build --workspace --locked --all-targets
}

build_simulator() {
    cargo simulate --help
}

run_tests() {
    cargo test --workspace --locked --no-fail-fast --quiet
}

# The tests that need PostgreSQL, a browser, user namespaces or other languages' drivers.
run_external_tests() {
    tests/clients/run --skip rewrite_a_large_table --test-threads $((($(nproc) + 1) / 2))
    cargo test --workspace --locked --test postgres -- --ignored
    "$LINTERS/bin/python" tests/deploy/check.py "$BINARY"
}

# Each open bug must still show, and for its own reason.
check_known_issues() {
    "$LINTERS/bin/python" tests/known_issues/run.py "$BINARY" --parallel 4
}

# The short form of a load that keeps nodes near their memory limit. It kills each one that exceeds the documented cap.
check_memory_caps() {
    FAULTS=1 LOAD_SECONDS=20 "$LINTERS/bin/python" -B tests/overload/pressure_load.py "$BINARY"
}

# Whole clusters in the simulator. Every tenth seed runs twice, and must have the same trace.
run_simulator() {
    cargo test --quiet --locked --target-dir target/planted --package tidemark-runtime --features simulation --lib simulation
    cargo simulate suite --seed-count 300 --require-coverage
}

detect_simulated_bugs() {
    nice cargo simulate planted
}

# The simulator covers every planted bug. One on real processes shows that the ordinary binary lacks them.
detect_planted_bug() {
    cargo build --quiet --locked --target-dir target/planted --features planted-bugs
    target/debug/tidemark-checker planted --binary "$BINARY" --planted-binary target/planted/debug/tidemark --bug skipped-validation
    # The benchmark must notice a missing oracle round, although one frontend then still gives right answers.
    local report
    if report=$(TIDEMARK_PLANTED_BUG=cached-oracle-answer target/planted/debug/tidemark demo --frontends=1 --rows=20000 --seconds=2 2>&1); then
        echo "the benchmark passed with cached-oracle-answer: $report"
        return 1
    fi
    grep "answered while all coordinators were paused" <<<"$report"
}

# From the ordinary binary to that of detect_planted_bug, which can speak a further protocol version.
check_rolling_upgrade() {
    target/debug/tidemark-checker upgrade --binary "$BINARY" --next-binary target/planted/debug/tidemark
}

# Every type of fault in one history, which is long enough for the harness's coverage checks.
run_fault_schedule() {
    target/debug/tidemark-checker faults --binary "$BINARY" --complete --seed-count 1
}
