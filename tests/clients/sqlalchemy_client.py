"""SQLAlchemy against the database of schema.sql. The argument is its URL."""

import sys

import sqlalchemy

engine = sqlalchemy.create_engine(sys.argv[1].replace("postgres://", "postgresql+psycopg://"), pool_pre_ping=True)

inspector = sqlalchemy.inspect(engine)
assert inspector.get_table_names() == ["docks"]
assert inspector.get_view_names() == ["busy_sites"]
assert inspector.get_materialized_view_names() == ["site_load"]
columns = [(column["name"], str(column["type"]), column["nullable"]) for column in inspector.get_columns("docks")]
assert columns[:2] == [("id", "INTEGER", False), ("site", "VARCHAR(20)", False)], columns
assert columns[3] == ("rate", "NUMERIC(8, 2)", True), columns
assert inspector.get_pk_constraint("docks")["constrained_columns"] == ["id"]
assert [(index["name"], index["column_names"]) for index in inspector.get_indexes("docks")] == [
    ("docks_site", ["site"])
]
assert len(inspector.get_check_constraints("docks")) == 1

metadata = sqlalchemy.MetaData()
metadata.reflect(engine, views=True)
docks, site_load = metadata.tables["docks"], metadata.tables["site_load"]
lanes = sqlalchemy.Table("lanes", metadata, sqlalchemy.Column("name", sqlalchemy.Text, primary_key=True))
lanes.create(engine, checkfirst=True)
assert sqlalchemy.inspect(engine).has_table("lanes")

load_query = sqlalchemy.select(site_load.c.pallets).where(site_load.c.site == "north")
with engine.connect() as reader:
    assert reader.scalar(load_query) == 7
    with engine.begin() as writer, writer.begin_nested():
        writer.execute(
            docks.insert(), [{"id": 3, "site": "north", "pallets": 1}, {"id": 4, "site": "north", "pallets": 1}]
        )
    assert reader.scalar(load_query) == 7
    reader.rollback()
    reader.exec_driver_sql("DECLARE changes CURSOR FOR SUBSCRIBE site_load")
    assert reader.exec_driver_sql("FETCH ALL changes").one()[1:] == (1, "north", 9)
