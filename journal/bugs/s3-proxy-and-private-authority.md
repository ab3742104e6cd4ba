# Backups to S3 misread proxies, and know no private authority

**Group.** A library or the system did something unexpected.

**Found by** a model, by reading.

**How it showed.** `AWS_CA_BUNDLE` was ignored, and a certificate that Java did not trust was tried again until the patience of five minutes ran out. Proxies were left to the SDK's reader of the environment.

**Cause.** The SDK for Java has no `AWS_CA_BUNDLE`. By its source, its reader of proxies takes one scheme's variable for all requests, leaves percent escapes in a password, drops a proxy that has no scheme,
and matches `no_proxy` against whole names only. AWS's command does none of that.

**Fix.** `Proxies` reads the variables, and hands the result to the SDK's `ProxyConfiguration`, which does the routing, the tunnel and the login. The bundle goes to its trust managers.
An untrusted certificate and a proxy's 407 refuse the place at once, so other nodes take the share. A proxy's URL is never quoted, since it has the password.

**Test.** `S3NetworkTest`, with a proxy and servers on loopback. 13 of its 21 cases fail if the proxy variables are not read, and 15 without the bundle too. Real nodes also backed up to SeaweedFS under a private authority and restored from it,
through an `http://` and an `https://` proxy with a login. So did the command check a folder whose earlier link was there.

**Cost.** Who had set only `HTTP_PROXY` for an HTTPS server must now set `HTTPS_PROXY`.

**Not covered.** Amazon itself, and real proxy products. SOCKS is refused, and `no_proxy` takes no address ranges. The SDK sends the login to an `https://` proxy only after a 407: a test proxy that then closed
the connection without saying so was tried again and again.
