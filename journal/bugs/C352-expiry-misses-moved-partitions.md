# A slice of expiry went to the wrong partitions after a move

A blind write that meets the switch of its table is divided among the new partitions. That took each entry other than `DELETE` for a whole row, but `DELETE_IF_EQUAL`
starts with the key. Unless the key was the first columns, the slice deleted almost nothing, and its rows waited for the next pass. No wrong row could be deleted.
Found by reading the code; `all_changes_of_a_key_reach_one_partition` covers it.
