//! Arrays have one dimension.

use crate::common::{TestCluster, query_error};

#[tokio::test]
async fn every_form_of_a_second_dimension_is_refused() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for expression in ["ARRAY[ARRAY[1], ARRAY[2]]::text[]", "(ARRAY[1, 2, 3])[2:3][1]", "(ARRAY['[5]'::jsonb])[1][0]"] {
        assert_eq!(query_error(&client, &format!("SELECT {expression}")).await.0, "0A000");
    }
}
