//! Every relative link names an existing file, and every anchor one of that file's headings.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use super::{get_repository_path, read_page};

/// Returns the Markdown files at or below `path`.
fn list_pages(path: PathBuf) -> Vec<PathBuf> {
    if path.is_dir() {
        return std::fs::read_dir(path).unwrap().flat_map(|entry| list_pages(entry.unwrap().path())).collect();
    }
    if path.extension().is_some_and(|extension| extension == "md") { vec![path] } else { Vec::new() }
}

/// Returns the anchors that GitHub derives from the headings. A repeated heading gets the suffix `-1`, `-2` and so on.
fn list_anchors(markdown: &str) -> BTreeSet<String> {
    let (mut anchors, mut heading) = (BTreeSet::new(), String::new());
    for event in Parser::new_ext(markdown, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                let mut slug = heading.to_lowercase().replace(' ', "-");
                slug.retain(|character| character.is_alphanumeric() || "-_".contains(character));
                let mut candidates = std::iter::once(slug.clone()).chain((1..).map(|index| format!("{slug}-{index}")));
                anchors.insert(candidates.find(|anchor| !anchors.contains(anchor)).unwrap());
            }
            _ => {}
        }
    }
    anchors
}

fn is_broken_link(page_path: &Path, url: &str) -> bool {
    let (relative_path, anchor) = url.split_once('#').unwrap_or((url, ""));
    let target_path = if relative_path.is_empty() { page_path.into() } else { page_path.with_file_name(relative_path) };
    !target_path.exists() || (!anchor.is_empty() && !list_anchors(&read_page(&target_path)).contains(anchor))
}

fn list_broken_links(page_path: &Path) -> Vec<String> {
    Parser::new_ext(&read_page(page_path), Options::ENABLE_TABLES)
        .filter_map(|event| match event {
            Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url.into_string()),
            _ => None,
        })
        .filter(|url| !url.contains("://") && is_broken_link(page_path, url))
        .collect()
}

#[test]
fn relative_links_and_anchors_resolve() {
    let page_paths = ["README.md", "CHANGELOG.md", "docs", "journal"].map(get_repository_path).map(list_pages);
    assert!(page_paths.iter().all(|paths| !paths.is_empty()));
    let broken_links: Vec<_> = (page_paths.iter().flatten())
        .flat_map(|path| list_broken_links(path).into_iter().map(move |url| format!("{}: {url}", path.display())))
        .collect();
    assert!(broken_links.is_empty(), "broken links: {broken_links:#?}");
}

#[test]
fn missing_files_and_anchors_are_reported() {
    let directory = tempfile::tempdir().unwrap();
    let page_path = directory.path().join("page.md");
    let markdown = "# Using `mz_now()`\n## Limits\n## Limits\n```sh\n# Comment [a](code.md)\n```\n\
        [a](#using-mz_now) [b](page.md#limits-1) [c](#limits-2) [d](page.md#comment) ![e](missing.png)";
    std::fs::write(&page_path, markdown).unwrap();
    assert_eq!(list_broken_links(&page_path), ["#limits-2", "page.md#comment", "missing.png"]);
}
