//! A TCP proxy at a node's advertised address.

use std::sync::Arc;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};

/// It runs until the test's runtime stops.
pub struct Proxy {
    pub address: String,
    target: watch::Sender<Option<String>>,
    close_request: Arc<Notify>,
}

impl Proxy {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (target, current_target) = watch::channel(None::<String>);
        let close_request = Arc::new(Notify::new());
        let shared_request = close_request.clone();
        tokio::spawn(async move {
            while let Ok((inbound, _)) = listener.accept().await {
                if let Some(target) = current_target.borrow().clone() {
                    let is_closing = shared_request.clone().notified_owned();
                    tokio::spawn(async move {
                        tokio::select! {
                            _ = forward_connection(inbound, target) => {}
                            () = is_closing => {}
                        }
                    });
                }
            }
        });
        Self { address, target, close_request }
    }

    /// Forwards new connections to `target`. Open connections are unaffected, as by a change to a DNS name.
    pub fn set_target(&self, target: &str) {
        self.target.send_replace(Some(target.into()));
    }

    pub fn get_target(&self) -> String {
        self.target.borrow().clone().expect("the proxy accepts connections")
    }

    /// Closes new connections at once.
    pub fn refuse_connections(&self) {
        self.target.send_replace(None);
    }

    pub fn close_open_connections(&self) {
        self.close_request.notify_waiters();
    }
}

async fn forward_connection(mut inbound: TcpStream, target: String) -> std::io::Result<()> {
    let mut outbound = TcpStream::connect(target).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await.map(drop)
}
