//! The files of a backup.
//!
//! `catalog.bin` and one `ID-PARTITION.rows` for each table partition are sequences of records: a
//! 32-bit little-endian length and a MessagePack value. The `.history` files are those of archives.
//! `manifest.json` lists the lengths and checksums of all. It is written last, so a directory with a manifest is a complete backup.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_catalog::{Catalog, Item};
use tidemark_repr::{PartitionId, Timestamp};
use tidemark_runtime::fs::File;

use super::history::MissingHistory;
use crate::files;

/// All versions have one layout. Their catalogs are those of disk format 1, of format 2 before and after a32ec70
/// extended it, and of formats 3 and 4.
const FORMAT_VERSION: u64 = 5;
const MANIFEST_FILE: &str = "manifest.json";
/// Holds one record, the catalog.
pub const CATALOG_FILE: &str = "catalog.bin";

/// Returns the name of the file whose records are the `RowBatch`es of `partition`.
pub fn format_partition_file(partition: PartitionId) -> String {
    format!("{}-{}.rows", partition.collection.0, partition.index)
}

/// Lists the partitions of all tables, each with its table.
pub fn list_table_partitions(catalog: &Catalog) -> impl Iterator<Item = (&Item, PartitionId)> {
    catalog
        .list_items()
        .filter(|item| item.as_table().is_some())
        .flat_map(|item| (0..item.get_partition_count()).map(|index| (item.as_ref(), PartitionId::new(item.id, index))))
}

/// The length and the checksum of a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSummary {
    byte_count: u64,
    crc32: u32,
}

impl FileSummary {
    fn add_bytes(&mut self, bytes: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.crc32);
        hasher.update(bytes);
        *self = Self { byte_count: self.byte_count + bytes.len() as u64, crc32: hasher.finalize() };
    }

    fn compute(path: &Path) -> std::io::Result<Self> {
        let (mut summary, mut reader) = (Self::default(), BufReader::with_capacity(1 << 20, File::open(path)?));
        while let bytes @ [_, ..] = reader.fill_buf()? {
            summary.add_bytes(bytes);
            reader.consume(reader.buffer().len());
        }
        Ok(summary)
    }
}

/// The description of a backup.
#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The [`FORMAT_VERSION`] of the writer.
    pub format_version: u64,
    /// The timestamp of the catalog and of all rows.
    pub timestamp: Timestamp,
    /// The number of rows of all tables.
    pub row_count: u64,
    /// The times of the deployment's upgrades to another results version.
    #[serde(default)]
    pub upgrades: Vec<Timestamp>,
    /// The retained history that `--allow-missing-history` has omitted.
    #[serde(default)]
    pub missing_history: Vec<MissingHistory>,
    /// The results version of the stored plans, from version 4 on.
    #[serde(default)]
    pub results_version: Option<String>,
    /// Every other file of the backup, by name.
    pub files: BTreeMap<String, FileSummary>,
}

impl Manifest {
    /// Describes a backup without files.
    pub fn new(timestamp: Timestamp, upgrades: Vec<Timestamp>) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            timestamp,
            row_count: 0,
            upgrades,
            missing_history: Vec::new(),
            results_version: Some(tidemark_runtime::format_results_version()),
            files: BTreeMap::new(),
        }
    }

    /// Lists the files of `directory` that are not listed yet.
    pub fn add_other_files(&mut self, directory: &Path) -> anyhow::Result<()> {
        for path in tidemark_runtime::fs::list_directory(directory)? {
            let name = path.file_name().context("a file has no name")?.to_string_lossy().into_owned();
            if let std::collections::btree_map::Entry::Vacant(entry) = self.files.entry(name) {
                entry.insert(FileSummary::compute(&path).with_context(|| format!("cannot read {}", path.display()))?);
            }
        }
        Ok(())
    }

    /// Completes the backup in `directory`.
    pub fn save(&self, directory: &Path) -> anyhow::Result<()> {
        files::write_checked_json(&directory.join(MANIFEST_FILE), self)
    }

    /// Reads the manifest of the backup in `directory`.
    pub fn load(directory: &Path) -> anyhow::Result<Self> {
        let manifest: serde_json::Value = files::read_checked_json(&directory.join(MANIFEST_FILE))
            .with_context(|| format!("{} is not a complete backup", directory.display()))?;
        let version = &manifest["format_version"];
        ensure!(
            version.as_u64().is_some_and(|version| (1..=FORMAT_VERSION).contains(&version)),
            "the backup has format version {version}; this build reads 1 to {FORMAT_VERSION}"
        );
        serde_json::from_value(manifest).with_context(|| format!("invalid {MANIFEST_FILE}"))
    }

    /// Fails unless the file `name` in `directory` has the listed length and checksum.
    pub fn verify_file(&self, directory: &Path, name: &str) -> anyhow::Result<()> {
        let path = directory.join(name);
        let expected = self.files.get(name).with_context(|| format!("{MANIFEST_FILE} does not list {name}"))?;
        let actual = FileSummary::compute(&path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(actual == *expected, "{} is corrupt: found {actual:?}, expected {expected:?}", path.display());
        Ok(())
    }

    /// Returns the size of all listed files.
    pub fn count_bytes(&self) -> u64 {
        self.files.values().map(|file| file.byte_count).sum()
    }
}

/// Appends records to a new file.
pub struct RecordWriter {
    path: PathBuf,
    file: File,
    summary: FileSummary,
}

impl RecordWriter {
    /// Creates the file at `path`, which must not exist.
    pub fn create(path: PathBuf) -> anyhow::Result<Self> {
        Ok(Self { file: files::create_private_file(&path)?, path, summary: FileSummary::default() })
    }

    /// Appends one record.
    pub fn write_record(&mut self, value: &impl Serialize) -> anyhow::Result<()> {
        let body = rmp_serde::to_vec_named(value)?;
        for bytes in [&u32::try_from(body.len())?.to_le_bytes()[..], &body] {
            self.file.write_all(bytes).with_context(|| format!("cannot write {}", self.path.display()))?;
            self.summary.add_bytes(bytes);
        }
        Ok(())
    }

    /// Makes the file durable.
    pub fn finish(self) -> anyhow::Result<FileSummary> {
        self.file.sync_all().with_context(|| format!("cannot write {}", self.path.display()))?;
        Ok(self.summary)
    }
}

/// Reads the records of a file that [`Manifest::verify_file`] has accepted.
pub struct RecordReader {
    path: PathBuf,
    reader: BufReader<File>,
}

impl RecordReader {
    /// Opens the file at `path`.
    pub fn open(path: PathBuf) -> anyhow::Result<Self> {
        let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { path, reader: BufReader::new(file) })
    }

    /// Returns the next record, or `None` at the end of the file.
    pub fn read_record<T: DeserializeOwned>(&mut self) -> anyhow::Result<Option<T>> {
        let mut read = || -> anyhow::Result<Option<T>> {
            if self.reader.fill_buf()?.is_empty() {
                return Ok(None);
            }
            let mut length = [0; 4];
            self.reader.read_exact(&mut length)?;
            let mut body = vec![0; u32::from_le_bytes(length) as usize];
            self.reader.read_exact(&mut body)?;
            let (value, errors) = tidemark_catalog::decode_with_definitions(&body)?;
            for error in errors {
                crate::print_message("warning", format_args!("{}; statements that use it will fail", error.message));
            }
            Ok(Some(value))
        };
        read().with_context(|| format!("cannot read {}", self.path.display()))
    }
}
