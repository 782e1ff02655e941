//! JSON documents.
pub(crate) fn compare_documents(left: &str, right: &str) -> std::cmp::Ordering {
    left.cmp(right)
}
pub(crate) fn write_key(document: &str, output: &mut Vec<u8>) {
    crate::key::write_string(document.as_bytes(), output)
}
