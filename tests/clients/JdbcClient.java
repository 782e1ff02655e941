import java.net.URI;
import java.sql.*;
import java.util.*;

/** The PostgreSQL JDBC driver against the database of schema.sql. The argument is its URL. */
public class JdbcClient {
    public static void main(String[] arguments) throws SQLException {
        URI uri = URI.create(arguments[0]);
        String url = "jdbc:postgresql://" + uri.getHost() + ":" + uri.getPort() + "/postgres?user=postgres&currentSchema=public";
        try (Connection reader = DriverManager.getConnection(url); Connection writer = DriverManager.getConnection(url)) {
            checkMetadata(reader.getMetaData());
            reader.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
            checkEqual(reader.getTransactionIsolation(), Connection.TRANSACTION_SERIALIZABLE);
            reader.setReadOnly(true);
            reader.setAutoCommit(false);
            checkReadTransaction(reader, writer);
            checkSubscription(reader, writer);
        }
    }

    static void checkMetadata(DatabaseMetaData metadata) throws SQLException {
        String[] types = {"TABLE", "VIEW", "MATERIALIZED VIEW"};
        checkEqual(readColumn(metadata.getTables(null, "public", "%", types), "TABLE_NAME"), List.of("site_load", "docks", "busy_sites"));
        checkEqual(readColumn(metadata.getColumns(null, "public", "docks", "%"), "TYPE_NAME"), List.of("int4", "varchar", "int4", "numeric", "timestamptz"));
        checkEqual(readColumn(metadata.getPrimaryKeys(null, "public", "docks"), "COLUMN_NAME"), List.of("id"));
        checkEqual(readColumn(metadata.getIndexInfo(null, "public", "docks", false, true), "COLUMN_NAME"), List.of("id", "site"));
        checkEqual(readColumn(metadata.getImportedKeys(null, "public", "docks"), "FK_NAME"), List.of());
        checkEqual(readColumn(metadata.getSchemas(), "TABLE_SCHEM").contains("public"), true);
        checkEqual(readColumn(metadata.getCatalogs(), "TABLE_CAT"), List.of("postgres"));
        checkEqual(readColumn(metadata.getTypeInfo(), "TYPE_NAME").contains("int4"), true);
        checkEqual(metadata.getSQLKeywords() != null, true);
    }

    static void checkReadTransaction(Connection reader, Connection writer) throws SQLException {
        PreparedStatement lookup = reader.prepareStatement("SELECT pallets FROM site_load WHERE site = ?");
        PreparedStatement insert = writer.prepareStatement("INSERT INTO docks (id, site, pallets, opened_at) VALUES (?, 'north', 1, ?)", Statement.RETURN_GENERATED_KEYS);
        lookup.setString(1, "north");
        // After five executions the driver switches to named statements and binary values.
        for (int id = 10; id < 17; id++) {
            checkEqual(readColumn(lookup.executeQuery(), "pallets"), List.of("7"));
            insert.setInt(1, id);
            insert.setTimestamp(2, new Timestamp(0));
            insert.executeUpdate();
            checkEqual(readColumn(insert.getGeneratedKeys(), "id"), List.of("" + id));
        }
        reader.commit();
        Statement scan = reader.createStatement();
        scan.setFetchSize(2);
        checkEqual(readColumn(scan.executeQuery("SELECT id FROM docks"), "id").size(), 9);
    }

    static void checkSubscription(Connection subscriber, Connection writer) throws SQLException {
        subscriber.createStatement().execute("DECLARE changes CURSOR FOR SUBSCRIBE (SELECT id FROM docks WHERE site = 'east')");
        PreparedStatement fetch = subscriber.prepareStatement("FETCH ALL changes");
        PreparedStatement insert = writer.prepareStatement("INSERT INTO docks (id, site) VALUES (?, 'east')");
        for (int id = 20; id < 34; id += 2) {
            for (int offset = 0; offset < 2; offset++) {
                insert.setInt(1, id + offset);
                insert.addBatch();
            }
            insert.executeBatch();
            checkEqual(new HashSet<>(readColumn(fetch.executeQuery(), "id")), Set.of("" + id, "" + (id + 1)));
        }
        subscriber.commit();
    }

    static List<String> readColumn(ResultSet rows, String column) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(column));
        }
        return values;
    }

    static void checkEqual(Object actual, Object expected) {
        if (!actual.equals(expected)) {
            throw new AssertionError("got " + actual + ", expected " + expected);
        }
    }
}
