"""Run an Alembic migration up and down on a table that a materialized view reads."""

import sys
import tempfile
from pathlib import Path

import psycopg
import sqlalchemy
from alembic import command
from alembic.config import Config

ENVIRONMENT = """
from alembic import context

with context.config.attributes["engine"].connect() as connection:
    context.configure(connection=connection)
    with context.begin_transaction():
        context.run_migrations()
"""
MIGRATION = """
import sqlalchemy as sa
from alembic import op

revision, down_revision = "first", None

def upgrade():
    op.rename_table("crates", "pallets")
    op.alter_column("pallets", "id", nullable=False)
    op.create_primary_key("pallets_key", "pallets", ["id"])
    op.alter_column("pallets", "mass", new_column_name="weight", type_=sa.BigInteger, comment="in kg")
    op.alter_column("pallets", "depot", type_=sa.Text, server_default="amsterdam", nullable=False)
    op.add_column("pallets", sa.Column("is_open", sa.Boolean, server_default=sa.true(), nullable=False))
    op.drop_column("pallets", "note")
    op.create_check_constraint("positive", "pallets", "weight > 0")
    op.create_index("pallets_by_depot", "pallets", ["depot"])
    op.create_table_comment("pallets", "One row for each pallet")
    op.create_table("carriers", sa.Column("code", sa.String(4), primary_key=True))

def downgrade():
    op.drop_table("carriers")
    op.drop_index("pallets_by_depot")
    op.drop_constraint("positive", "pallets")
    op.alter_column("pallets", "depot", server_default=None, nullable=True)
"""


def get_error_code(connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def main():
    connection = psycopg.connect(sys.argv[1], autocommit=True)
    connection.execute("CREATE TABLE crates (id int, depot varchar(3), mass int, note text)")
    connection.execute("INSERT INTO crates VALUES (1, 'ber', 10, 'first')")
    connection.execute("CREATE MATERIALIZED VIEW heaviest AS SELECT depot, max(mass) FROM crates GROUP BY depot")
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "versions").mkdir()
        Path(directory, "env.py").write_text(ENVIRONMENT)
        Path(directory, "versions/first.py").write_text(MIGRATION)
        engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(sys.argv[1]))
        config = Config(attributes={"engine": engine})
        config.set_main_option("script_location", directory)

        command.upgrade(config, "head")
        connection.execute("INSERT INTO pallets (id, weight) VALUES (2, 5000000000)")
        assert connection.execute("TABLE heaviest ORDER BY 1").fetchall() == [("amsterdam", 5000000000), ("ber", 10)]
        for values, expected in [("1, 'a', 1", "23505"), ("3, NULL, 1", "23502"), ("3, 'a', 0", "23514")]:
            assert get_error_code(connection, f"INSERT INTO pallets VALUES ({values})") == expected, values

        command.downgrade(config, "base")
        assert get_error_code(connection, "INSERT INTO pallets VALUES (3, NULL, 0)") is None
        assert connection.execute("SELECT max FROM heaviest WHERE depot IS NULL").fetchall() == [(0,)]


main()
