"""Run dbt-postgres with its own materializations, and with those of integrations/dbt."""

import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg

PACKAGE_DIRECTORY = Path(__file__).resolve().parents[2] / "integrations/dbt"
SEED = "{{ ref('parcels') }}"
LOADS_CONFIG = (
    "'live_materialized_view', retain_history='1h', indexes=[{'columns': ['load']}], grants={'select': ['viewer']}"
)
MODELS = {
    "as_view": ("'view'", f"select * from {SEED}"),
    "as_table": ("'table', indexes=[{'columns': ['depot']}]", "select * from {{ ref('as_view') }}"),
    "as_materialized": ("'materialized_view'", "select * from {{ ref('as_table') }}"),
    "heavy": ("'live_view'", f"select * from {SEED} where weight > 1"),
    "loads": (LOADS_CONFIG, "select depot, sum(weight) as load from {{ ref('heavy') }} group by depot"),
    "total": ("'live_materialized_view'", "select sum(load)::int as total from {{ ref('loads') }}"),
}


def write_model(directory, name, config, query):
    (directory / f"models/{name}.sql").write_text(f"{{{{ config(materialized={config}) }}}}\n{query}\n")


def write_project(directory, info):
    output = {"type": "postgres", "host": info.host, "port": info.port, "user": info.user, "password": ""}
    output |= {"dbname": info.dbname, "schema": "analytics", "threads": 4}
    column = {"name": "depot", "data_tests": ["unique", "not_null"]}
    models = {"+persist_docs": {"relation": True, "columns": True}}
    flags = {"send_anonymous_usage_stats": False}
    files = {
        "dbt_project.yml": {"name": "freight", "profile": "freight", "flags": flags, "models": models},
        "profiles.yml": {"freight": {"target": "test", "outputs": {"test": output}}},
        "packages.yml": {"packages": [{"local": str(PACKAGE_DIRECTORY)}]},
        "models/schema.yml": {
            "version": 2,
            "models": [{"name": "loads", "description": "By depot", "columns": [column]}],
        },
    }
    for name in ["models", "seeds"]:
        (directory / name).mkdir()
    for name, contents in files.items():
        (directory / name).write_text(json.dumps(contents))
    (directory / "seeds/parcels.csv").write_text("id,depot,weight\n1,ams,10\n2,ams,20\n3,ber,5\n")
    for name, (config, query) in MODELS.items():
        write_model(directory, name, config, query)


def run_dbt(directory, *arguments, expected_error=None):
    result = subprocess.run(["dbt", *arguments, "--quiet"], check=False, cwd=directory, capture_output=True, text=True)
    output = " ".join((result.stdout + result.stderr).split())
    assert (result.returncode == 0) == (expected_error is None), (arguments, output)
    assert (expected_error or "") in output, (arguments, output)


def check_retained_history(directory, connection):
    """No change of the project drops `loads`, which has retained history."""
    timestamp = connection.execute("SELECT mz_now()::bigint FROM loads").fetchall()[0][0]
    expected = connection.execute("SELECT * FROM loads ORDER BY depot").fetchall()
    run_dbt(directory, "build", "--full-refresh", expected_error="retained history of analytics.loads")
    shutil.copytree(directory / "target", directory / "state")
    clone = ["clone", "--state", "state", "--full-refresh", "-s", "parcels", "heavy", "loads"]
    run_dbt(directory, *clone, expected_error="retained history of analytics.loads")
    audit = "analytics_dbt_test__audit"
    connection.execute(f"CREATE SCHEMA IF NOT EXISTS {audit}")
    connection.execute(f"CREATE TABLE {audit}.unique_loads_depot (id int) WITH (RETAIN HISTORY FOR '1h')")
    run_dbt(directory, "test", "--store-failures", expected_error=f"retained history of {audit}.unique_loads_depot")
    for materialization in ["'live_materialized_view'", "'view'"]:
        write_model(directory, "heavy", materialization, MODELS["heavy"][1])
        run_dbt(directory, "run", "-s", "heavy", expected_error="retained history of analytics.loads")
    write_model(directory, "heavy", *MODELS["heavy"])
    assert connection.execute(f"SELECT * FROM loads ORDER BY depot AS OF {timestamp}").fetchall() == expected


def check_retry_without_quoting(directory, connection):
    """Neither a retry nor a new run drops the retained history of a seed whose name is folded to lower case."""
    project_path, seed_path = directory / "dbt_project.yml", directory / "seeds/Docks.csv"
    project = project_path.read_text()
    options = {"quoting": {"identifier": False}, "seeds": {"+column_types": {"id": "int"}}}
    project_path.write_text(json.dumps(json.loads(project) | options))
    refresh = ["seed", "--full-refresh", "-s", "Docks"]
    seed_path.write_text("id\nnorth\n")
    run_dbt(directory, *refresh, expected_error="north")
    seed_path.write_text("id\n1\n")
    connection.execute("CREATE TABLE docks (id int) WITH (RETAIN HISTORY FOR '1h')")
    # A retry cannot tell which seeds it runs, so the history below `parcels` may be the one that it names.
    run_dbt(directory, "retry", expected_error="and with it the retained history of")
    run_dbt(directory, *refresh, expected_error="retained history of analytics.docks")
    project_path.write_text(project)
    seed_path.unlink()
    connection.execute("DROP TABLE docks")


def check_retry_of_model(directory, connection):
    """A retry does not drop the retained history below a stock materialized view."""
    write_model(directory, "stock", "'materialized_view'", "select id from missing_input")
    run_dbt(directory, "run", "--full-refresh", "-s", "stock", expected_error="missing_input")
    write_model(directory, "stock", "'materialized_view'", "select 2 as id")
    connection.execute("CREATE MATERIALIZED VIEW stock WITH (RETAIN HISTORY FOR '1h') AS SELECT 1 AS id")
    run_dbt(directory, "retry", expected_error="retained history of analytics.stock")
    (directory / "models/stock.sql").unlink()
    connection.execute("DROP MATERIALIZED VIEW stock")


def check_model_options(directory, connection):
    """The live materializations apply `sql_header` and contracts, and views lose unlisted grants."""
    header = "sql_header=\"SET TIME ZONE 'America/Chicago';\""
    query = "select extract(epoch from timestamptz '1970-01-01 00:00')::int as seconds"
    write_model(directory, "zoned", f"'live_view', {header}", query)
    contract = {"name": "contracted", "config": {"contract": {"enforced": True}}}
    contract["columns"] = [{"name": "id", "data_type": "integer"}]
    (directory / "models/contract.yml").write_text(json.dumps({"version": 2, "models": [contract]}))
    names = {"contracted": "'live_materialized_view'", "granted": "'materialized_view'", "plain": "'live_view'"}
    for grantees in [["viewer", "auditor", "public"], ["auditor"]]:
        for name, materialization in names.items():
            write_model(
                directory, name, f"{materialization}, grants={{'select': {grantees}}}", f"select id from {SEED}"
            )
        run_dbt(directory, "run", "-s", "zoned", *names)
        for name in names:
            for role in ["viewer", "auditor"]:
                privileges = connection.execute(f"SELECT has_table_privilege('{role}', '{name}', 'SELECT')").fetchall()
                assert privileges == [(role in grantees,)], (name, role, grantees)
    assert connection.execute("TABLE zoned").fetchall() == [(6 * 3600,)]
    write_model(directory, "contracted", names["contracted"], f"select id, depot from {SEED}")
    run_dbt(directory, "run", "-s", "contracted", expected_error="enforced contract")


def main():
    connection = psycopg.connect(sys.argv[1], autocommit=True, options="-c search_path=analytics")
    connection.execute("CREATE ROLE viewer; CREATE ROLE auditor")
    with tempfile.TemporaryDirectory() as directory_name, psycopg.connect(sys.argv[1]) as subscriber:
        directory = Path(directory_name)
        write_project(directory, connection.info)
        for command in ["deps", "build"]:
            subprocess.run(["dbt", command, "--quiet"], cwd=directory, check=True, stdout=sys.stderr)
        subscriber.execute("DECLARE changes CURSOR FOR SUBSCRIBE analytics.total")
        assert subscriber.execute("FETCH 1 changes").fetchall()[0][1:] == (1, 35)

        write_model(directory, "loads", LOADS_CONFIG, MODELS["loads"][1].replace("sum(weight)", "sum(2 * weight)"))
        connection.execute("INSERT INTO parcels VALUES (4, 'cph', 1)")
        subprocess.run(["dbt", "run", "--quiet"], cwd=directory, check=True, stdout=sys.stderr)
        assert sorted(row[1:] for row in subscriber.execute("FETCH 2 changes")) == [(-1, 35), (1, 70)]
        subscriber.commit()
        check_retained_history(directory, connection)
        check_retry_without_quoting(directory, connection)
        check_retry_of_model(directory, connection)
        check_model_options(directory, connection)
    replaced = connection.execute("SELECT name FROM tidemark.objects WHERE replaced_at IS NOT NULL").fetchall()
    assert replaced == [("loads",)], replaced
    for name in ["as_view", "as_table", "as_materialized"]:
        assert connection.execute(f"SELECT count(*), sum(weight) FROM {name}").fetchall() == [(4, 36)], name
    assert connection.execute("SELECT obj_description('loads'::regclass)").fetchall() == [("By depot",)]


main()
