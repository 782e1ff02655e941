//! Freight change generator and open-loop load driver.
