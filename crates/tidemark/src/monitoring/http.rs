//! The HTTP server and its routes.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use tidemark_catalog::metadata::Role;
use tidemark_frontend::Eviction;
use tidemark_runtime::net::{TcpListener, TcpStream};
use tidemark_runtime::timing::{LONG_CALL_TIMEOUT, RETRY_INTERVAL};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Semaphore;

use super::{Monitor, gauges, overview};

/// Further connections wait in the listen backlog.
const MAX_CONNECTION_COUNT: usize = 256;
/// A connection is closed after this time, so that a client that stops reading releases its permit.
const MAX_CONNECTION_AGE: Duration = Duration::from_secs(300);
/// At [`MAX_CONNECTION_COUNT`], a connection of this age is closed, after as long again if it has a request in progress.
/// Both together are within a load balancer's usual timeout for `/readyz`.
const EVICTION_GRACE_PERIOD: Duration = Duration::from_millis(500);
const MAX_REQUEST_BYTES: usize = 16 << 10;

const PLAIN_TEXT: &str = "text/plain; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
const OVERVIEW_PATH: &str = "/overview.json";
/// The path, content type and contents of each static file of the web page.
const PAGE_FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("page/page.css")),
    ("/page.js", JAVASCRIPT, include_str!("page/page.js")),
    ("/charts.js", JAVASCRIPT, include_str!("page/charts.js")),
    ("/format.js", JAVASCRIPT, include_str!("page/format.js")),
];
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                                       img-src data:; frame-ancestors 'none'";

type Response = hyper::Response<Full<Bytes>>;

/// Serves `listener` until the runtime stops.
pub async fn accept_connections(monitor: Arc<Monitor>, listener: TcpListener) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    let eviction = Eviction::default();
    while let Ok(permit) = eviction.acquire_permit(&permits).await {
        match listener.accept().await {
            Ok((stream, peer)) => {
                let connection = serve_connection(monitor.clone(), eviction.clone(), stream);
                tidemark_runtime::spawn(async move {
                    if let Err(error) = connection.await {
                        tracing::debug!(%peer, "an HTTP connection failed: {error:#}");
                    }
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

async fn serve_connection(monitor: Arc<Monitor>, eviction: Eviction, stream: TcpStream) -> anyhow::Result<()> {
    match &monitor.access.tls_acceptor {
        Some(acceptor) => {
            serve_requests(&monitor, &eviction, wait_for_client(&eviction, acceptor.accept(stream)).await??).await
        }
        None => serve_requests(&monitor, &eviction, stream).await,
    }
}

/// Waits for `operation` until a timeout, which is short if the listener is at its limit.
async fn wait_for_client<F: Future>(eviction: &Eviction, operation: F) -> anyhow::Result<F::Output> {
    let output =
        tokio::time::timeout(LONG_CALL_TIMEOUT, eviction.run_evictable(EVICTION_GRACE_PERIOD, operation)).await?;
    output.with_context(|| format!("evicted at the limit of {MAX_CONNECTION_COUNT} connections"))
}

async fn serve_requests(
    monitor: &Monitor,
    eviction: &Eviction,
    stream: impl AsyncRead + AsyncWrite + Unpin,
) -> anyhow::Result<()> {
    let service =
        hyper::service::service_fn(
            |request| async move { Ok::<_, Infallible>(route_request(monitor, &request).await) },
        );
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(LONG_CALL_TIMEOUT).max_buf_size(MAX_REQUEST_BYTES);
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
    let requests = eviction.run_evictable(EVICTION_GRACE_PERIOD, connection.as_mut());
    if let Ok(Some(result)) = tokio::time::timeout(MAX_CONNECTION_AGE, requests).await {
        return Ok(result?);
    }
    connection.as_mut().graceful_shutdown();
    Ok(wait_for_client(eviction, connection).await??)
}

async fn route_request(monitor: &Monitor, request: &Request<Incoming>) -> Response {
    if ![Method::GET, Method::HEAD].contains(request.method()) {
        let response = build_text(StatusCode::METHOD_NOT_ALLOWED, "only GET and HEAD are supported");
        return add_header(response, header::ALLOW, "GET, HEAD");
    }
    match request.uri().path() {
        "/readyz" => match monitor.check_readiness().await {
            Ok(()) => build_text(StatusCode::OK, "ready"),
            Err(reason) => build_text(StatusCode::SERVICE_UNAVAILABLE, &reason),
        },
        "/metrics" if monitor.access.may_read_metrics(request.headers()) => {
            let text = monitor.exporter.render_metrics() + &gauges::render_gauges(monitor).await;
            build_response(StatusCode::OK, "text/plain; version=0.0.4; charset=utf-8", text)
        }
        "/metrics" => build_challenge("Bearer", "/metrics requires the token in metrics.token, or a loopback URL"),
        _ if monitor.role == Role::Frontend => serve_page(monitor, request).await,
        _ => build_text(StatusCode::NOT_FOUND, "this node serves /readyz and /metrics; frontends serve the web page"),
    }
}

async fn serve_page(monitor: &Monitor, request: &Request<Incoming>) -> Response {
    let (Some(frontend), Some(control)) = (monitor.frontend.get(), monitor.control.get()) else {
        return build_text(StatusCode::SERVICE_UNAVAILABLE, "this frontend is waiting for the coordinators");
    };
    let Some(user) = monitor.access.authenticate_user(frontend, request.headers()).await else {
        return build_challenge("Basic realm=\"Tidemark\", charset=\"UTF-8\"", "log in with a SQL role's password");
    };
    if request.uri().path() == OVERVIEW_PATH {
        let overview = overview::build_overview(monitor, control, frontend, &user).await;
        return build_response(StatusCode::OK, "application/json", overview.to_string());
    }
    match PAGE_FILES.iter().find(|(path, ..)| *path == request.uri().path()) {
        Some((_, content_type, contents)) => build_response(StatusCode::OK, content_type, *contents),
        None => build_text(StatusCode::NOT_FOUND, "no such page"),
    }
}

fn build_challenge(challenge: &'static str, message: &str) -> Response {
    add_header(build_text(StatusCode::UNAUTHORIZED, message), header::WWW_AUTHENTICATE, challenge)
}

fn build_text(status: StatusCode, message: &str) -> Response {
    build_response(status, PLAIN_TEXT, format!("{message}\n"))
}

fn build_response(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = status;
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
    ];
    headers.into_iter().fold(response, |response, (name, value)| add_header(response, name, value))
}

fn add_header(mut response: Response, name: header::HeaderName, value: &'static str) -> Response {
    response.headers_mut().insert(name, HeaderValue::from_static(value));
    response
}
