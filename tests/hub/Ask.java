// Asks as Java's default client does: it offers `Upgrade: h2c`, and sends a stream in chunks.

import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.http.*;
import java.net.http.HttpRequest.BodyPublishers;

public class Ask {
    public static void main(String[] arguments) throws Exception {
        var question = "Fever. Wheals for 2 days, 3 weeks or 4 months. What is the likely cause?";
        var body = "{\"question\": \"" + question + "\", \"candidates\": [\"a\", \"b\"]}";
        var request = HttpRequest.newBuilder(URI.create(arguments[0] + "/v1/answers"))
            .header("Authorization", "Bearer " + arguments[1]);
        var stream = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body.getBytes()));
        var client = HttpClient.newHttpClient();
        for (var each : new HttpRequest[] {
            request.POST(BodyPublishers.ofString(body)).build(),
            request.POST(stream).build(),
            request.expectContinue(true).POST(BodyPublishers.ofString(body)).build(),
        }) {
            System.out.println(client.send(each, HttpResponse.BodyHandlers.ofString()).statusCode());
        }
    }
}
