//! The text of `EXPLAIN ANALYZE MATERIALIZED VIEW`.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::load::PartitionProfile;
use tidemark_repr::profile::{OperatorProfile, OperatorSubject};
use tidemark_repr::{CollectionId, Stage};

/// Describes each stage of the current generation of `view` by the sums over one replica of each of its partitions.
pub fn format_profiles(view: CollectionId, profiles: &[PartitionProfile], metadata: &Metadata) -> String {
    let mut stages = BTreeMap::<Stage, Vec<_>>::new();
    for (partition, _) in
        metadata.layouts.get(&view).into_iter().flat_map(|layout| layout.get_current().list_partitions(view))
    {
        stages.entry(partition.stage).or_default().push(profiles.iter().find(|profile| profile.partition == partition));
    }
    let mut lines = Vec::new();
    for (stage, partitions) in stages {
        let measured = Vec::from_iter(partitions.iter().flatten().copied());
        lines.push(format!("Stage {stage:?}: {} of {} partitions measured", measured.len(), partitions.len()));
        let operators = measured.first().map_or(&[][..], |profile| &profile.operators);
        for index in 0..operators.len() {
            let description = describe_operator(operators, index, metadata);
            lines.push(format!("  {}. {description}: {}", index + 1, sum_measurements(&measured, index)));
        }
    }
    lines.join("\n")
}

fn describe_operator(operators: &[OperatorProfile], index: usize, metadata: &Metadata) -> String {
    match &operators[index].subject {
        OperatorSubject::Source(id) if let Some(item) = metadata.catalog.get_item(*id) => format!("Get {}", item.name),
        OperatorSubject::Source(_) => "Get another stage".to_owned(),
        OperatorSubject::Operator(name) => {
            let inputs = operators.iter().zip(1..).filter(|(input, _)| input.consumers.contains(&index));
            format!("{name} of ({})", Vec::from_iter(inputs.map(|(_, number)| format!("{number}"))).join(", "))
        }
    }
}

fn sum_measurements(partitions: &[&PartitionProfile], index: usize) -> String {
    let (mut row_count, mut byte_count, mut cpu_ms_per_second) = (0_i64, 0, 0.0);
    for (operator, duration) in
        partitions.iter().filter_map(|profile| Some((profile.operators.get(index)?, profile.duration)))
    {
        row_count = row_count.saturating_add(operator.row_count);
        byte_count += operator.byte_count;
        cpu_ms_per_second += operator.cpu_ns as f64 / 1e6 / duration.as_secs_f64();
    }
    match partitions[0].operators[index].subject {
        OperatorSubject::Source(_) => format!("rows={row_count}"),
        OperatorSubject::Operator(_) => format!("rows={row_count} bytes={byte_count} cpu={cpu_ms_per_second:.3} ms/s"),
    }
}
