//! The catalog operations that recreate a backup's catalog in an empty deployment.
//!
//! Items keep their bound plans, so a view means what it meant, whatever the search path or the columns
//! of its inputs were when it was created. Identifiers are translated to those that the target assigns.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use tidemark_expr::RelationExpr;
use tidemark_repr::CollectionId;
use tidemark_sql::catalog::{DEFAULT_ROLE, GrantTarget, Grants, MaterializedView, RoleOptions, View};
use tidemark_sql::{Catalog, CatalogOp, Item, ItemKind};

/// The operations of a restore. Each list applies atomically.
pub struct RestorePlan {
    /// Creates the roles without `LOGIN`, the schemas, the clusters and the tables.
    pub before_rows: Vec<CatalogOp>,
    /// Creates the views and indexes, and grants access. Until then, no restored role can see a partial table.
    pub after_rows: Vec<CatalogOp>,
    /// The new identifier of each item of the backup.
    pub ids: BTreeMap<CollectionId, CollectionId>,
}

impl RestorePlan {
    /// Plans the restore of `source` into `target`, which may have clusters and nothing else.
    pub fn build(source: &Catalog, target: &Catalog) -> anyhow::Result<Self> {
        check_empty(target)?;
        let mut planner = Planner { source, target: target.clone(), operations: Vec::new(), ids: BTreeMap::new() };
        let (tables, others): (Vec<_>, Vec<_>) = source.list_items().partition(|item| item.as_table().is_some());
        planner.require_version();
        planner.create_containers()?;
        tables.into_iter().try_for_each(|item| planner.create_item(item))?;
        let before_rows = std::mem::take(&mut planner.operations);
        planner.require_version();
        others.into_iter().try_for_each(|item| planner.create_item(item))?;
        planner.grant_access()?;
        Ok(Self { before_rows, after_rows: planner.operations, ids: planner.ids })
    }
}

fn check_empty(target: &Catalog) -> anyhow::Result<()> {
    let initial = Catalog::default();
    let items = target.list_items().map(|item| format!("{} {}", item.kind.get_type(), item.name));
    let schemas = target.list_schemas().filter(|(name, _)| initial.get_schema(name).is_none());
    let roles = target.list_roles().filter(|(name, _)| initial.get_role(name).is_none());
    let objects = items.chain(schemas.map(|(name, _)| format!("schema {name}")));
    let first = objects.chain(roles.map(|(name, _)| format!("role {name}"))).next();
    ensure!(first.is_none(), "a restore needs an empty deployment, and this one has {}", first.unwrap_or_default());
    Ok(())
}

struct Planner<'a> {
    source: &'a Catalog,
    /// The target's catalog after the operations so far.
    target: Catalog,
    operations: Vec<CatalogOp>,
    ids: BTreeMap<CollectionId, CollectionId>,
}

impl Planner<'_> {
    fn push_operation(&mut self, operation: CatalogOp) -> anyhow::Result<()> {
        self.target.apply(&operation, 0)?;
        self.operations.push(operation);
        Ok(())
    }

    /// The predicted identifiers hold only if nothing else changes the catalog.
    fn require_version(&mut self) {
        self.operations.push(CatalogOp::RequireVersion(self.target.get_version()));
    }

    fn create_containers(&mut self) -> anyhow::Result<()> {
        for (name, _) in self.source.list_roles() {
            if self.target.get_role(name).is_none() {
                self.push_operation(CatalogOp::CreateRole { name: name.into(), options: RoleOptions::default() })?;
            }
        }
        for (name, schema) in self.source.list_schemas() {
            let owner = schema.owner.clone();
            // The initial schema exists already. In the backup it can have another owner and fewer grants.
            match self.target.get_schema(name).cloned() {
                Some(existing) if existing.owner == owner => {
                    self.set_privileges(&GrantTarget::Schema(name.into()), &existing.grants, false)?;
                }
                Some(_) => self.push_operation(CatalogOp::DropSchema { name: name.into(), cascade: false })?,
                None => {}
            }
            self.push_operation(CatalogOp::CreateSchema { name: name.into(), owner, if_not_exists: true })?;
        }
        for cluster in self.source.list_clusters() {
            let (name, replication_factor) = (cluster.name.clone(), cluster.replication_factor);
            self.push_operation(match self.target.find_cluster(&name) {
                Some(existing) => CatalogOp::AlterCluster { id: existing.id, replication_factor },
                None => CatalogOp::CreateCluster { name, replication_factor, if_not_exists: false },
            })?;
        }
        Ok(())
    }

    fn create_item(&mut self, item: &Item) -> anyhow::Result<()> {
        let dependencies: Option<BTreeSet<_>> = item.dependencies.iter().map(|id| self.ids.get(id).copied()).collect();
        let missing = || format!("{} refers to an object that the backup lacks", item.name);
        self.push_operation(CatalogOp::CreateItem {
            name: item.name.clone(),
            owner: item.owner.clone(),
            create_sql: item.create_sql.clone(),
            dependencies: dependencies.with_context(missing)?,
            kind: Box::new(self.translate_definition(item.kind.clone()).with_context(missing)?),
            if_not_exists: false,
        })?;
        let created = self.target.find_item(&item.name.schema, &item.name.item).with_context(missing)?;
        self.ids.insert(item.id, created.id);
        Ok(())
    }

    fn translate_definition(&self, kind: ItemKind) -> Option<ItemKind> {
        Some(match kind {
            ItemKind::Table(_) => kind,
            ItemKind::Index(mut index) => {
                index.on = *self.ids.get(&index.on)?;
                ItemKind::Index(index)
            }
            ItemKind::View(view) => ItemKind::View(View { plan: self.translate_plan(view.plan)?, ..view }),
            ItemKind::MaterializedView(view) => ItemKind::MaterializedView(MaterializedView {
                cluster: self.target.find_cluster(&self.source.get_cluster(view.cluster)?.name)?.id,
                plan: self.translate_plan(view.plan)?,
                ..view
            }),
        })
    }

    fn translate_plan(&self, mut plan: RelationExpr) -> Option<RelationExpr> {
        let is_known = plan.list_collections().iter().all(|id| self.ids.contains_key(id));
        is_known.then(|| {
            plan.visit_mut(&mut |relation| {
                if let RelationExpr::Get { collection, .. } = relation {
                    *collection = self.ids[collection];
                }
            });
            plan
        })
    }

    fn grant_access(&mut self) -> anyhow::Result<()> {
        let initial = Catalog::default();
        for (name, role) in self.source.list_roles() {
            let options = RoleOptions {
                can_login: Some(role.can_login),
                is_superuser: Some(role.is_superuser),
                // Without a password in the backup, the superuser keeps the one that it has in the target.
                password_verifier: role.password_verifier.clone().map(Some),
            };
            if name == DEFAULT_ROLE || initial.get_role(name).is_none() {
                self.push_operation(CatalogOp::AlterRole { name: name.into(), options })?;
            }
            for group in &role.member_of {
                let (role, member) = (group.clone(), name.into());
                self.push_operation(CatalogOp::SetMembership { role, member, is_granted: true })?;
            }
        }
        for (name, schema) in self.source.list_schemas() {
            self.set_privileges(&GrantTarget::Schema(name.into()), &schema.grants, true)?;
        }
        for item in self.source.list_items() {
            self.set_privileges(&GrantTarget::Item(self.ids[&item.id]), &item.grants, true)?;
        }
        Ok(())
    }

    fn set_privileges(&mut self, target: &GrantTarget, grants: &Grants, is_granted: bool) -> anyhow::Result<()> {
        grants.clone().into_iter().try_for_each(|(grantee, privileges)| {
            self.push_operation(CatalogOp::SetPrivileges { target: target.clone(), grantee, privileges, is_granted })
        })
    }
}
