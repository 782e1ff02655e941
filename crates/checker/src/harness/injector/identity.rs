//! An operator's mistakes: two processes under one name, and the data directory of another deployment.

use std::path::{Path, PathBuf};

use futures::FutureExt;
use rand::RngExt;
use tokio::time::sleep;

use super::{FAILOVER_WAIT, Injector};
use crate::harness::cluster::*;
use crate::harness::network::{Condition, DUPLICATE_PORT_OFFSET, PROXY_PORT};
use crate::history::Promise;
use crate::model::PARTITION_COUNT;
use crate::workload::RECOVERY_TIMEOUT;

impl Injector<'_> {
    /// Afterwards the node runs at its usual address, with the data directory of either process.
    pub(super) async fn duplicate_process(&mut self, should_pause: bool) -> anyhow::Result<()> {
        let (cluster, node) = (self.cluster, self.node);
        let own_directory = cluster.get_data_directory(node);
        // The address of a coordinator is in every node's flags.
        let keeps_address = self.topology.list_coordinators().contains(&node) || self.random.random();
        let options = ProcessOptions {
            data_directory: own_directory.with_extension("duplicate"),
            port_offset: DUPLICATE_PORT_OFFSET,
            advertised_port: if keeps_address { PROXY_PORT } else { PROXY_PORT + DUPLICATE_PORT_OFFSET },
            ..self.cluster.get_process_options(self.node)
        };
        if should_pause {
            cluster.pause_node(node).await?;
        }
        if keeps_address {
            cluster.network.redirect_address(node, DUPLICATE_PORT_OFFSET);
        }
        let duplicate = cluster.spawn_process(node, &options)?;
        self.wait_until_ready(DUPLICATE_PORT_OFFSET).await?;
        if should_pause {
            self.resume_in_split_group().await?;
        }
        self.expect_failed_exit("was superseded").await?;
        // A service manager would restart the first process, which must not displace the second.
        let should_restart_first = self.random.random();
        if should_restart_first {
            cluster.start_node(node)?;
            sleep(FAILOVER_WAIT).await;
        }
        self.workload.write_every_log(usize::from(node == self.topology.list_frontends().start)).await?;
        match duplicate.wait_for_exit().now_or_never() {
            Some(status) => {
                let description =
                    format!("the second process of {} exited with {status:?}", self.topology.get_node_name(node));
                self.workload.report_violation(Promise::Fencing, description);
            }
            None => duplicate.kill().await?,
        }
        cluster.network.redirect_address(node, 0);
        if should_restart_first {
            cluster.platform.remove_path(&options.data_directory)?;
            return self.wait_until_ready(0).await;
        }
        cluster.platform.remove_path(&own_directory)?;
        cluster.platform.rename_path(&options.data_directory, &own_directory)?;
        cluster.start_node(node)
    }

    /// Lets entries commit on the second process and only one other member, and then resumes the first process.
    async fn resume_in_split_group(&mut self) -> anyhow::Result<()> {
        let group = [self.topology.list_coordinators(), self.topology.list_ingest_workers()]
            .into_iter()
            .find(|group| group.contains(&self.node));
        let links = list_links_among(group.unwrap_or_default().filter(|member| *member != self.node));
        self.cluster.network.set_condition(&links, Some(Condition::Blocked));
        sleep(FAILOVER_WAIT).await;
        self.cluster.resume_node(self.node)?;
        self.duration += FAILOVER_WAIT;
        self.block_links(&links).await;
        Ok(())
    }

    pub(super) async fn start_with_foreign_directory(&self) -> anyhow::Result<()> {
        let (cluster, node) = (self.cluster, self.node);
        let (own_directory, foreign_directory) =
            (cluster.get_data_directory(node), self.create_foreign_directory().await?);
        let (saved_directory, segments) =
            (own_directory.with_extension("saved"), self.read_segments(&foreign_directory)?);
        cluster.kill_node(node).await?;
        cluster.platform.rename_path(&own_directory, &saved_directory)?;
        cluster.platform.rename_path(&foreign_directory, &own_directory)?;
        cluster.start_node(node)?;
        self.expect_failed_exit("has the data directory of another deployment").await?;
        cluster.platform.rename_path(&own_directory, &foreign_directory)?;
        cluster.platform.rename_path(&saved_directory, &own_directory)?;
        if self.read_segments(&foreign_directory)? != segments {
            let description = format!("{} changed the logs of another deployment", self.topology.get_node_name(node));
            self.workload.report_violation(Promise::Fencing, description);
        }
        cluster.start_node(node)
    }

    fn read_segments(&self, directory: &Path) -> std::io::Result<Vec<Vec<u8>>> {
        let platform = &self.cluster.platform;
        platform.list_files_with_extension(directory, "wal")?.iter().map(|path| platform.read_file(path)).collect()
    }

    /// Runs another deployment, unless an earlier fault has, and returns its data directory for the node.
    async fn create_foreign_directory(&self) -> anyhow::Result<PathBuf> {
        let directory = self.cluster.get_data_directory(self.node).with_file_name("foreign");
        if self.cluster.platform.list_files(&directory)?.is_empty() {
            let foreign = self.cluster.start_other_deployment(&directory).await?;
            let connection = foreign.get_frontends()?.connect(0, "public", RECOVERY_TIMEOUT).await?;
            let sql = format!(
                "CREATE TABLE unpartitioned (id bigint PRIMARY KEY); \
                 CREATE TABLE partitioned (id bigint PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS {PARTITION_COUNT}; \
                 INSERT INTO unpartitioned SELECT generate_series(1, 100); \
                 INSERT INTO partitioned SELECT generate_series(1, 100)"
            );
            for statement in sql.split(';') {
                connection.execute_sql(statement).await?;
            }
            futures::future::try_join_all(foreign.list_nodes().map(|node| foreign.kill_node(node))).await?;
        }
        Ok(directory.join(self.topology.get_node_name(self.node)))
    }

    /// Ends with the node's process gone. It is a violation unless it exited by itself with status 1.
    pub(super) async fn expect_failed_exit(&self, cause: &str) -> anyhow::Result<()> {
        let status = self.cluster.wait_for_exit(self.node).await?;
        if status != Some(1) {
            let description =
                format!("{} {cause}, but its exit status is {status:?}", self.topology.get_node_name(self.node));
            self.workload.report_violation(Promise::Fencing, description);
        }
        Ok(())
    }
}
