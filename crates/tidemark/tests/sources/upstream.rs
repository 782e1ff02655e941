//! A PostgreSQL server that a source can follow.

use std::path::PathBuf;
use std::process::Command;

use tidemark_conformance::postgres::{build_command, initialize_directory};
use tokio_postgres::{Client, NoTls};

use crate::common::{query_rows, reserve_address};

/// Dropping it stops the server and deletes its files.
pub struct Upstream {
    directory: tempfile::TempDir,
    pub port: String,
    _reservation: tokio::net::TcpSocket,
}

impl Upstream {
    /// Starts a server with further `settings`, in the syntax of `postgresql.conf`.
    pub fn start(settings: &str) -> Self {
        let (address, _reservation) = reserve_address();
        let port = address.rsplit(':').next().unwrap().to_owned();
        let defaults = format!(
            "listen_addresses = '127.0.0.1'\nport = {port}\nunix_socket_directories = ''\nwal_level = logical\nfsync = off\ntimezone = UTC"
        );
        let upstream = Self { directory: initialize_directory().unwrap(), port, _reservation };
        upstream.write_file("postgresql.conf", &format!("{defaults}\n{settings}\n"));
        upstream.run_control(&["start"]);
        upstream
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.path().join("data")
    }

    /// Writes a file of the data directory that only the server can read.
    pub fn write_file(&self, name: &str, content: &str) {
        use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
        let (path, owner) = (self.get_data_directory().join(name), self.get_data_directory().metadata().unwrap());
        std::fs::write(&path, content).unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        chown(path, Some(owner.uid()), Some(owner.gid())).unwrap();
    }

    /// Returns a command for one of PostgreSQL's programs, which uses this server.
    pub fn build_command(&self, program: &str) -> Command {
        let mut command = build_command(program, self.directory.path());
        command.envs([
            ("PGDATA", "data"),
            ("PGHOST", "127.0.0.1"),
            ("PGPORT", &self.port),
            ("PGUSER", "postgres"),
            ("PGDATABASE", "postgres"),
        ]);
        command
    }

    /// Runs `pg_ctl`.
    pub fn run_control(&self, arguments: &[&str]) {
        let output = self.build_command("pg_ctl").args(["--wait", "--log=log"]).args(arguments).output().unwrap();
        assert!(output.status.success(), "{output:?} {:?}", std::fs::read_to_string(self.directory.path().join("log")));
    }

    pub async fn connect(&self) -> Client {
        self.connect_to_database("postgres").await
    }

    pub async fn connect_to_database(&self, database: &str) -> Client {
        let url = format!("host=127.0.0.1 port={} user=postgres dbname={database}", self.port);
        let (client, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
        tokio::spawn(connection);
        client
    }

    /// Runs `sql` in a new session.
    pub async fn query_rows(&self, sql: &str) -> Vec<String> {
        query_rows(&self.connect().await, sql).await
    }
}

impl Drop for Upstream {
    fn drop(&mut self) {
        self.build_command("pg_ctl").args(["stop", "--mode=immediate"]).output().ok();
    }
}
