package io.lhstore.backup.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLDecoder;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/**
 * Reads the proxy variables as AWS's command does. The SDK's own reader takes {@code http_proxy} for HTTPS too, leaves a
 * password's percent escapes in it, ignores a proxy without a scheme or a port, and takes no domains in {@code no_proxy}.
 */
final class Proxies {
    private static final Pattern URL = Pattern.compile(
            "(?:(?<scheme>https?)://|(?!\\w+://))(?:(?<user>[^:]*)(?::(?<password>.*))?@)?"
                    + "(?<host>[a-z\\d.-]+|\\[[\\da-f:.]+])(?::(?<port>[1-9]\\d{0,4}))?/?",
            Pattern.CASE_INSENSITIVE);

    private Proxies() {}

    /** @param endpoint null for Amazon's own */
    static ProxyConfiguration of(Variables variables, @Nullable URI endpoint) {
        String scheme = endpoint != null && "http".equalsIgnoreCase(endpoint.getScheme()) ? "http" : "https";
        String lower = scheme + "_proxy";
        String upper = lower.toUpperCase(Locale.ROOT);
        ProxyConfiguration.Builder proxy = ProxyConfiguration.builder().useEnvironmentVariableValues(false);
        variables.get(lower, upper).ifPresent(url -> {
            int port = endpoint == null || endpoint.getPort() < 0 ? portOf(scheme) : endpoint.getPort();
            try {
                parse(url, proxy);
            } catch (IllegalArgumentException e) {
                // Its message could quote the password.
                throw new IllegalArgumentException(
                        "%s or %s is not like http://[USER:PASSWORD@]HOST[:PORT], with %%25 for a %%"
                                .formatted(lower, upper));
            }
            proxy.useSystemPropertyValues(false)
                    .nonProxyHosts(direct(variables.get("no_proxy", "NO_PROXY").orElse(""), port));
        });
        return proxy.build();
    }

    private static void parse(String text, ProxyConfiguration.Builder proxy) {
        Matcher url = URL.matcher(text);
        if (!url.matches()) {
            throw new IllegalArgumentException();
        }
        String scheme = Objects.requireNonNullElse(url.group("scheme"), "http").toLowerCase(Locale.ROOT);
        int port = url.group("port") == null ? portOf(scheme) : Integer.parseInt(url.group("port"));
        URI address = URI.create(scheme + "://" + url.group("host") + ":" + port);
        if (address.getHost() == null || port > 0xffff) {
            throw new IllegalArgumentException();
        }
        proxy.endpoint(address);
        if (url.group("user") != null) {
            proxy.username(unescape(url.group("user")))
                    .password(unescape(Objects.requireNonNullElse(url.group("password"), "")))
                    // Otherwise each upload would be sent twice.
                    .preemptiveBasicAuthenticationEnabled(true);
        }
    }

    private static int portOf(String scheme) {
        return scheme.equals("http") ? 80 : 443;
    }

    private static String unescape(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    }

    /** The regular expressions for the hosts. An entry stands for its subdomains too, and one with another port for nothing. */
    private static Set<String> direct(String list, int port) {
        return Stream.of(list.toLowerCase(Locale.ROOT).split("[,\\s]+"))
                .map(entry -> entry.replaceFirst("^\\*?\\.+", "").replaceFirst(":" + port + "$", ""))
                .filter(host -> !host.isEmpty())
                .map(host -> host.equals("*") ? ".+" : "(.+\\.)?" + Pattern.quote(host))
                .collect(Collectors.toSet());
    }
}
